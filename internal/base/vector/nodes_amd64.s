//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// PICK sets z to the words of Z0, Z1 and Z2 that index names. The lanes in k are those that come from Z2.
#define PICK(index, k, z) \
	VMOVDQA64 index, z \
	VPERMI2D  Z1, Z0, z \
	VPERMD    Z2, index, k, z

// RUNNING stores the running sums of z, which go on from those in carry.
#define RUNNING(z, carry, field) \
	VALIGNQ $7, Z14, z, Z0 \
	VADDPD  Z0, z, z       \
	VALIGNQ $6, Z14, z, Z0 \
	VADDPD  Z0, z, z       \
	VALIGNQ $4, Z14, z, Z0 \
	VADDPD  Z0, z, z       \
	VADDPD  carry, z, z    \
	VMOVUPD z, (field+8)(DI)(AX*8) \
	VPERMPD z, Z19, carry

TEXT ·indexAsm(SB), NOSPLIT, $0-17
	MOVQ         x+0(FP), DI
	MOVQ         nodes+8(FP), SI
	VMOVDQU64    ·nodeWords+0(SB), Z16
	VMOVDQU64    ·nodeWords+64(SB), Z17
	VMOVDQU64    ·nodeWords+128(SB), Z18
	MOVL         $7, AX
	VPBROADCASTQ AX, Z19
	MOVL         $0xc000, AX
	KMOVW        AX, K1
	MOVL         $0xc0c0, AX
	KMOVW        AX, K2
	KXORB        K4, K4, K4
	VPXOR        X8, X8, X8    // the sum of values
	VPXOR        X9, X9, X9    // of times
	VPXOR        X10, X10, X10 // the last ends
	VPXOR        X11, X11, X11 // slack
	VPXOR        X12, X12, X12 // largest
	VPXOR        X14, X14, X14
	XORL         AX, AX

eight:
	VMOVDQU64     (SI), Z0
	VMOVDQU64     64(SI), Z1
	VMOVDQU64     128(SI), Z2
	PICK(Z16, K1, Z3)
	PICK(Z17, K2, Z4)
	PICK(Z18, K2, Z5)
	VPSLLQ        $1, Z3, Z6
	VPMAXUQ       Z6, Z12, Z12
	VPMAXUW       Y5, Y11, Y11
	VEXTRACTI64X4 $1, Z4, Y5
	VPSRLD        $16, Y5, Y5
	VALIGND       $7, Y10, Y5, Y6
	VPCMPD        $2, Y6, Y5, K3
	KORB          K3, K4, K4
	VMOVDQA       Y5, Y10
	VPMOVDW       Y5, X5
	VMOVDQU       X5, (NodeIndex_Starts+2)(DI)(AX*2)
	VCVTPS2PD     Y4, Z4
	RUNNING(Z3, Z8, NodeIndex_SumV)
	RUNNING(Z4, Z9, NodeIndex_SumT)
	ADDQ          $(8*const_NodeSize), SI
	ADDQ          $8, AX
	CMPQ          AX, $const_PageNodes
	JL            eight

	VEXTRACTI64X4 $1, Z12, Y0
	VPMAXUQ       Y0, Y12, Y12
	VEXTRACTI128  $1, Y12, X0
	VPMAXUQ       X0, X12, X12
	VPSHUFD       $0x4e, X12, X0
	VPMAXUQ       X0, X12, X12
	VPSRLQ        $1, X12, X12
	VMOVQ         X12, NodeIndex_Largest(DI)
	VEXTRACTI128  $1, Y11, X0
	VPMAXUW       X0, X11, X11
	VPSHUFD       $0x4e, X11, X0
	VPMAXUW       X0, X11, X11
	VPSHUFD       $0xb1, X11, X0
	VPMAXUW       X0, X11, X11
	VMOVD         X11, AX
	MOVW          AX, NodeIndex_Slack(DI)
	KORTESTB      K4, K4
	SETEQ         ret+16(FP)
	VZEROUPPER
	RET
