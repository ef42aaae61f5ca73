//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "doubles256_amd64.h"

TEXT ·binadeAsm(SB), NOSPLIT, $0-40
	MOVQ         v+0(FP), SI
	MOVQ         n+8(FP), CX
	LEAQ         -1(CX), AX
	ANDQ         $-4, AX
	TAIL
	VPBROADCASTQ top+16(FP), Y0
	VMASKMOVPD   (SI)(AX*8), Y13, Y2
	VPXOR        Y0, Y2, Y2
	VPAND        Y13, Y2, Y2
	VMOVDQA      Y2, Y3
	JMP          more

four:
	VPXOR  (SI)(AX*8), Y0, Y1
	VPADDQ Y1, Y2, Y2
	VPOR   Y1, Y3, Y3

more:
	SUBQ  $4, AX
	JGE   four
	FOLD(VPADDQ, Y2)
	FOLD(VPOR, Y3)
	VMOVQ X2, sum+24(FP)
	VMOVQ X3, union+32(FP)
	VZEROUPPER
	RET

// There are four values or more.
TEXT ·largestAsm(SB), NOSPLIT, $0-24
	MOVQ         v+0(FP), DI
	MOVQ         n+8(FP), CX
	VBROADCASTSD ·consts+8(SB), Y6
	VANDPD       (DI), Y6, Y2
	SUBQ         $4, CX

four:
	VANDPD  (DI)(CX*8), Y6, Y0
	VPMAXUD Y0, Y2, Y2
	SUBQ    $4, CX
	JG      four
	FOLD(VPMAXUD, Y2)
	VMOVQ   X2, ret+16(FP)
	VZEROUPPER
	RET

// SPLIT adds the parts of Y0 to Y2 and Y3, and notes in Y4 where something is left.
#define SPLIT \
	VADDPD Y5, Y0, Y1     \
	VSUBPD Y5, Y1, Y1     \
	VSUBPD Y1, Y0, Y0     \
	VADDPD Y1, Y2, Y2     \
	VADDPD Y0, Y3, Y3     \
	VADDPD Y6, Y0, Y1     \
	VSUBPD Y6, Y1, Y1     \
	VCMPPD $4, Y1, Y0, Y1 \
	VORPD  Y1, Y4, Y4

TEXT ·splitSumAsm(SB), NOSPLIT, $0-49
	MOVQ         v+0(FP), DI
	MOVQ         n+8(FP), CX
	VBROADCASTSD coarse+16(FP), Y5
	VBROADCASTSD fine+24(FP), Y6
	VPXOR        X2, X2, X2
	VPXOR        X3, X3, X3
	VPXOR        X4, X4, X4
	LEAQ         -1(CX), AX
	ANDQ         $-4, AX
	TAIL
	VMASKMOVPD   (DI)(AX*8), Y13, Y0
	JMP          more

four:
	VMOVUPD (DI)(AX*8), Y0

more:
	SPLIT
	SUBQ    $4, AX
	JGE     four
	FOLD(VADDPD, Y2)
	FOLD(VADDPD, Y3)
	VMOVSD  X2, high+32(FP)
	VMOVSD  X3, low+40(FP)
	VTESTPD Y4, Y4
	SETEQ   ok+48(FP)
	VZEROUPPER
	RET
